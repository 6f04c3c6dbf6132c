# Bug 3783: a drive that "holds nothing" still has guests' data

Status: fixed.

A drain frees a drive's blocks, and doesn't erase them. The report was untrue, and an operator might have sold or returned the drive on its word. `drive drain` and `member drain` now say that no copies are left, and that it must be erased.

Erasing it ourselves was only thought about. Overwriting or punching a file doesn't erase an SSD's cells, so the report would still have been untrue, and a failed drive can't be written at all.
