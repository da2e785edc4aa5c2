"""The benchmark: open-loop load, the fault mix, the checks after a run, and the report.

Each part follows a common `Schedule` and writes its own files to a results directory, so the parts
can run on one machine or on many. The report merges any number of results directories.
"""
