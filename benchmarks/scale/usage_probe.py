"""An analysis imports this last, to print its start time and its own CPU time to stderr."""

import os
import sys
import time

with open("/proc/self/stat") as file:
    start_ticks = int(file.read().rpartition(")")[2].split()[19])
print("analysis usage", start_ticks / os.sysconf("SC_CLK_TCK"), time.process_time(), file=sys.stderr)
