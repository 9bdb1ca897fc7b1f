# Bugs: security and clients

- [A `[[relays]]` table could not be added to the file that `init` writes](appended-relay-table-invalidates-configuration.md)
- [`Client` could not pause the schedule](client-lacks-schedule-and-preload-requests.md)
- [A compressed body without a token stalled a replica](compressed-body-without-token-stalls-replica.md)
- [Four mistakes with credentials had no clear error](credential-mistakes-pass-silently.md)
- [`credential rotate finish` could delete the only copy of the operator's token](finish-after-interrupted-activation-loses-token.md)
- [`allow_unconfirmed` returned a model whose deletion was confirmed](isolated-replica-restores-deleted-model.md)
- [A follower yielded a deleted model after the quorum's empty answer](unconfirmed-answer-overrides-deletion.md)
- [A late empty answer ended `follow_models` in a client that threads share](late-empty-answer-ends-follower.md)
- [The lower bounds allowed dependencies that give wrong results](model-format-version-with-old-msgspec.md)
- [A malformed header put the operator token in the log](operator-token-is-logged-after-malformed-header.md)
- [Replicas logged "Future exception was never retrieved"](unretrieved-handshake-error.md)
- [A worker's token survived a complete rotation](worker-token-survives-rotation.md)
- [Workers sent their tokens to a revoked relay](workers-send-tokens-to-revoked-relay.md)
- [A write blocked for 120 s on one stalled connection](write-blocks-for-two-minutes-on-stalled-connection.md)
- [With a wrong CA and one replica down, `follow_models` never raised](wrong-ca-hangs-follow-models-with-one-replica-down.md)
- [Deleting `cache_directory` does not end a client's `NotFoundError` (open)](deleted-cache-keeps-error.md)
- [A new follower ended if its first id model was deleted and pruned during the download](pruned-first-model-ends-follower.md)
- [An empty `cache_directory` can receive a deleted model (open)](empty-cache-receives-deleted-model.md)
