"""The signals that control a running node. Senders import them without loading the engine."""

import signal
from typing import Final

# Leaves the roster. SIGTERM only stops the process, which may start again later.
LEAVE_SIGNAL: Final = signal.SIGUSR1
# Writes the status file now.
STATUS_SIGNAL: Final = signal.SIGUSR2
CONTROL_SIGNALS: Final = (LEAVE_SIGNAL, STATUS_SIGNAL)
