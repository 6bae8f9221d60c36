# `status` did not say why no sync config was active

**Found by** a tester of the fixes of 0.5.0. A node started on an empty disk, with a file that an earlier release had accepted and this one
refuses. It served nobody, and `status` said only "no sync config is active yet".

**Cause.** The refusal went only to the log.

**Fix.** A node keeps why its file was invalid or refused, and `status` adds that while no config is active. The readiness probe, which anyone can ask, does not.

**Test.** `a_node_with_no_config_says_why_its_file_was_not_deployed`.
