"""A gateway that compresses all tasks or none. The product compresses those for distant nodes.

The comparison is in journal/gateway-egress.md. Run the distributed benchmark with
`--gateway-command "python -m experiments.scale_out.compression_gateway always"`, or `never`.
"""

import sys

from venire.cli.main import main
from venire.gateway.scheduling import fanout
from venire.gateway.scheduling.effects import SendTask

if __name__ == "__main__":
    is_compressed = {"always": True, "never": False}[sys.argv.pop(1)]
    fanout.SendTask = lambda task, public_keys, _: SendTask(task, public_keys, is_compressed)
    main()
