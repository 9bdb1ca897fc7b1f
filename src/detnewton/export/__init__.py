"""Models in other tools' formats, and the scoring of files."""
