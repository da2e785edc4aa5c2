"""Builders of .docx files from WordprocessingML fragments."""

import zipfile
from io import BytesIO

from docx.opc.constants import CONTENT_TYPE, NAMESPACE
from docx.oxml.ns import nsdecls

NAMESPACES = (
    nsdecls("w", "w14", "r", "m", "a")
    + ' xmlns:mc="http://schemas.openxmlformats.org/markup-compatibility/2006"'
)


def build_run(text, properties=""):
    return f'<w:r><w:rPr>{properties}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'


def build_paragraph(text, properties=""):
    return f"<w:p><w:pPr>{properties}</w:pPr>{build_run(text)}</w:p>"


def build_row(*cells, properties=""):
    content = "".join(f"<w:tc>{cell}</w:tc>" for cell in cells)
    return f"<w:tr><w:trPr>{properties}</w:trPr>{content}</w:tr>"


def build_list_reference(list_id, level_index):
    return f'<w:numPr><w:ilvl w:val="{level_index}"/><w:numId w:val="{list_id}"/></w:numPr>'


def build_level(index, number_format, template, extra=""):
    return (
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/>'
        f'{extra}<w:lvlText w:val="{template}"/></w:lvl>'
    )


NUMBERING = f"""
<w:abstractNum w:abstractNumId="0">
  {build_level(0, "upperRoman", "Article %1")}
  {build_level(1, "decimal", "%1.%2", '<w:pStyle w:val="Clause"/><w:isLgl/>')}
  {build_level(2, "lowerLetter", "(%3)")}
  {build_level(3, "bullet", "&#xF0B7;")}
</w:abstractNum>
<w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num>
<w:num w:numId="2"><w:abstractNumId w:val="0"/>
  <w:lvlOverride w:ilvl="0"><w:startOverride w:val="49"/></w:lvlOverride></w:num>
"""
STYLES = """
<w:style w:type="paragraph" w:styleId="Clause">
  <w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>
<w:style w:type="paragraph" w:styleId="Derived"><w:basedOn w:val="Clause"/></w:style>
<w:style w:type="paragraph" w:styleId="Cyclic"><w:basedOn w:val="Cyclic"/></w:style>
"""


def build_relationships(**targets):
    relationships = "".join(
        f'<Relationship Id="{name}" Type="{NAMESPACE.OFC_RELATIONSHIPS}/{name}" '
        f'Target="/word/{target}.xml"/>'
        for name, target in targets.items()
    )
    return f'<Relationships xmlns="{NAMESPACE.OPC_RELATIONSHIPS}">{relationships}</Relationships>'


def build_parts(body, **fragments):
    """Return a package's parts by name. `fragments` holds numbering, styles or footnotes."""
    contents = {"document": f"<w:body>{body}</w:body>", **fragments}
    parts = {
        f"word/{name}.xml": f"<w:{name} {NAMESPACES}>{content}</w:{name}>"
        for name, content in contents.items()
    } | {
        "_rels/.rels": build_relationships(officeDocument="document"),
        "word/_rels/document.xml.rels": build_relationships(**{name: name for name in fragments}),
        "[Content_Types].xml": f"""<Types xmlns="{NAMESPACE.OPC_CONTENT_TYPES}">
            <Default Extension="xml" ContentType="{CONTENT_TYPE.XML}"/>
            <Override PartName="/word/document.xml" ContentType="{CONTENT_TYPE.WML_DOCUMENT_MAIN}"/>
            </Types>""",
    }
    return {name: content.encode() for name, content in parts.items()}


def build_archive(members, compression=zipfile.ZIP_DEFLATED):
    buffer = BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in members:
            archive.writestr(zipfile.ZipInfo(name), content, compression, compresslevel=1)
    return buffer.getvalue()
