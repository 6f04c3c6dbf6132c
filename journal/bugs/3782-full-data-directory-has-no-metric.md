# Bug 3782: a full data directory has no metric or alert

Status: fixed.

`status` warned of it, but the metrics of space counted only the drives. `kelpie_data_used_bytes` and `kelpie_data_free_bytes` now give the same figures as the warning, and `KelpieDataDirectoryNearlyFull` alerts on them. `packaging/alerts.test.yml` tests the rule.
