"""The entry point of the calls that frontends and light gateways send to the main process."""

from venire.feed.calls import Call, Caller, Perform
from venire.gateway.admission.service import RequestService
from venire.gateway.operations import OperationService


class CallRouter:
    def __init__(self, requests: RequestService, operations: OperationService) -> None:
        self._requests = requests
        self._operations = operations

    def handle_call(self, caller: Caller, call: Call) -> None:
        if isinstance(call, Perform):
            self._operations.handle_call(caller, call)
        else:
            self._requests.handle_call(caller, call)
