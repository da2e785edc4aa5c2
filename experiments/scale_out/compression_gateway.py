"""A gateway that compresses no task. The product compresses all of them.

The comparison is in journal/gateway-egress.md. Run the distributed benchmark at 8325016,
where nodes accept uncompressed tasks, with
`--gateway-command "python -m experiments.scale_out.compression_gateway"`.
"""

from venire.cli.main import main
from venire.gateway import dispatcher

if __name__ == "__main__":
    dispatcher.compress_task = lambda task: task
    main()
