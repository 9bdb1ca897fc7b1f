"""The generator of seeded synthetic click data."""
