"""The stateless process that aggregates the workers of one site."""
