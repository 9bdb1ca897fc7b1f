"""Id fields: the keys of their cells, and their coefficients. Training and scoring share this package."""
