"""Signal handling of commands that own a local cluster."""

import signal
from functools import partial

import click


def interrupt_on_termination() -> None:
    """Until the command ends, raise KeyboardInterrupt on SIGTERM and SIGHUP too."""
    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # Ignored under nohup.
        signal_numbers.append(signal.SIGHUP)
    context = click.get_current_context()
    for signal_number in signal_numbers:
        previous_handler = signal.signal(signal_number, signal.default_int_handler)
        context.call_on_close(partial(signal.signal, signal_number, previous_handler))
