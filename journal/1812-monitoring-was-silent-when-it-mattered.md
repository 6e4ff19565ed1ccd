# Monitoring was silent when it mattered

**Found by** an independent check of the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| no page with one voter to spare, or with too few workers to store a job | no rule looked at either | two alerts, and `farsolve_spare_workers` |
| no metrics and no doctor while recovery waited | a token then served only two routes | it serves those that show no job |
| a restarted worker's doctor knew no others without a quorum | it asked only etcd | it adds the roster on its disk |
| dropped voters' certificates were reported for ever | their entries stay in etcd | only the configured voters count |

**Tests.** `test_monitoring_outages.py`, and the second case of `alert_cases.yml`.

**Cost.** A cluster of three or four workers now pages when one has been down for five minutes.
