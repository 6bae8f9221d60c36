# A rollback changed what NULL means

**Found by** a tester of 0.5.0, a model.

**How it showed.** `rollback` to a config of 0.4.1 gave it the source's meaning if the command was that release's, or the config had an empty `config:`.

**Cause.** The command added `nulls: powersync` to the text, and the leader saw an ordinary deploy.

**Fix.** [A config has one stored meaning](../../decisions/deploys/one-stored-meaning.md). The command sends a version. The leader refuses the bare text that an earlier command sends.

**Cost.** The very text of such a config cannot be deployed again without `nulls`.

**Test.** `a_config_in_service_keeps_its_rows_until_a_deploy_names_a_meaning`.
