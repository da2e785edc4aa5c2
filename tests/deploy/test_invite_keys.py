from tests.support.commands import invoke_command
from venire.deploy.invites import issue_invites
from venire.deploy.operator import OperatorDirectory
from venire.protocol.invitation import decode_invitation


def test_identify_prints_each_key_and_names_an_invalid_line(shared_cluster, tmp_path):
    operator = OperatorDirectory(shared_cluster.layout.operator_directory)
    invites = issue_invites(operator, operator.read_genesis().policy, count=2, validity_s=60)
    keys = [decode_invitation(invite).invite.invite_key.hex()[:16] for invite in invites]
    path = tmp_path / "invites.txt"
    path.write_text(f"{invites[0]}\r\n\r\n {invites[1]}\r\n", encoding="utf-8-sig")
    result = invoke_command("admin", "invite", "identify", path)
    assert (result.exit_code, result.output) == (0, f"{keys[0]}  line 1\n{keys[1]}  line 3\n")
    path.write_text(f"\n{invites[0][:40]}")
    result = invoke_command("admin", "invite", "identify", path)
    assert result.exit_code == 1
    assert "line 2: the invite is truncated" in result.output
