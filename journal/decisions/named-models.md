# Named models and candidates

Every retrain published, so a sweep over penalties went live, and a second label needed a second cluster. The options
were compared by reasoning.

| Question | Options | Choice |
|---|---|---|
| Version chains | One for each model; one for all | One. Recovery, repair and backup reason about a single head, and their proofs stay valid |
| Where the channels are stored | In the store; in the newest entry | The entry, as before, so that a backup alone determines them. Each entry grows with the number of models, which is therefore limited to 100 |
| Checkpoints for resuming | One for each unfinished retrain; two for each model | Two: publishing and candidate. Only the first retrain without priority can have saved rounds, because one that yields starts again |
| Who decides `candidate` | The optimizer; the coordinator | The coordinator. The round's record and its replay are the same as for a publishing retrain |

A publishing retrain of `default` is sorted to the front of the queue, and that alone preempts: the runner already stops
when its retrain is not at the front. Three other ways for a sweep to harm the main job had to be closed: filling the
32 queue slots, evicting the scheduled retrain from the 8 waiting slots, and receiving the turn of a delayed retrain.
The price of the last is that a delayed retrain of `default` blocks the other models until it ends.

A publication restarts only the model's publishing retrains. Restarting its candidates too would discard a preempted
candidate's rounds every hour, and their gate decides nothing.

The coordinator's records went to format version 2 although they only gained optional fields: a leader of 0.1.0 would
have ignored `publish: false` and published the candidate.
