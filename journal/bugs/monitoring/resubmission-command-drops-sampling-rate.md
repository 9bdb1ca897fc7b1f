# The advised command dropped a sampling rate

A model that wrote none of the code found it, testing the operator's tools. The command that `status` showed for a failed
retrain of a named model published a model with 10 times the odds.

**Cause.** The command omits options that equal the configured values. It compared with the values of the default label, but
a model with another label inherits neither `negative_sampling_rate` nor `offset`.

**Fix.** It compares with the settings that the command's own label would inherit. A tab delimiter is written as `\t`, a
value with another control character gets no command, and the dashboard preserves spaces in a command.

**Test.**
`tests/nodes/coordinator/test_write_conditions.py::test_advised_command_keeps_settings_that_another_label_does_not_inherit`.

**Cost.** No cost was measured; the check reads only the leader's memory.
