"""Where a job's time went, from every machine's counters and the job's timeline."""
