"""Which worker evaluates which split. No I/O; time is an argument. docs/design.md states the invariants."""
