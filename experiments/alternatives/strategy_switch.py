"""Dishonest nodes that follow the strategy named in the switch file, so trials share a cluster."""

from venire.cluster.dishonest.strategies import NODE_CLASSES, MixedNode
from venire.node.node import Node


class SwitchedNode(MixedNode):
    def answer_dishonestly(self, session, task):
        try:
            strategy = self._switch_path.read_bytes().decode()
        except FileNotFoundError:
            Node.answer_task(self, session, task)
        else:
            NODE_CLASSES[strategy].answer_dishonestly(self, session, task)


def install_patches():
    NODE_CLASSES["mixed"] = SwitchedNode
