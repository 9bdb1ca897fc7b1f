"""A leader's term: its loop, its control state, its schedules and the operators' requests."""
