# Senders that had not said that they stay got one copy

**Found by** reading, for who is ever told that one copy is flushed.

| how it showed | cause | fix |
|---|---|---|
| `farsolve_fill` of all of A, `farsolve_close`, three wiped disks: another process's commit lacked rows | A callback for the whole matrix was taken for a sender that stays | Only outside an issued run, where no other handle can commit |
| A sender that may leave joins a run whose others stay, and a worker whose voter lags stores its part once | The worker went by its hint | The sender says `rereadable=0` with each part and piece, and a hint that disagrees is read again |
| Rows were not repaired while a later upload under the id had senders that stay | Retention went by the job's latest upload | It goes by the bucket's own |

Those that do stay are told nothing that they cannot make good. `upload --stay` and `submit` return at the acknowledgement, and `p?gesv` and Octave hand their blocks over again. A program that sets `stays` undertakes the same, and one crash could make its commit incomplete at 6eb1987f too. `test_a_client_sends_again_what_is_lost_before_the_acknowledgement` tries five such senders.

**Tests.** `test_flushed_blocks.py`, `FlushedColumns.AreNotConfirmedOnOneCopy…`, `…AreRepairedInTheirPartsBesideSuchARival`.

**Cost.** Such a callback in an issued run waits for parity, unless it sets `stays`.
