"""The validated TOML configuration, one module per section."""
