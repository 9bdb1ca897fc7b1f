"""The setting `where`: a condition in SQL's syntax that selects rows. See journal/decisions/row-filter.md."""
