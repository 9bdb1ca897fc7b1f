"""The state machine that decides what is trained and what is in service. It uses no network, file or clock.

`transitions.apply_command` is the only writer of `state.ClusterState`, and `planning.plan_commands` decides what
happens next. docs/design.md lists the invariants.
"""
