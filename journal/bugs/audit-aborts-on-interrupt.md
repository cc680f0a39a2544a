# `mesa audit --follow` aborted on an interrupt

- **Found by** a model tester of the operator's tools, in 13 of 320 interrupts.
- **Symptom.** SIGABRT instead of the report. A finding ends the audit in the same way, and could be lost too.
- **Cause.** The thread that checks answers used the timers of the command's runtime, which panic once it shuts down.
- **Fix.** That thread's connection has its own runtime.
- **Test.** `the_connection_of_the_check_outlives_the_runtime_of_the_audit`. With the runtime of its caller, its request failed with "it is being shutdown".
