"""One module per subcommand. Its `configure_parser` declares the arguments and sets `run`, which imports the rest."""
