package iso20022

import (
	"encoding/xml"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022/schematest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

type schemaElement struct {
	Name      string `xml:"name,attr"`
	Type      string `xml:"type,attr"`
	MinOccurs string `xml:"minOccurs,attr"`
	MaxOccurs string `xml:"maxOccurs,attr"`
}

type schemaFacet struct {
	Value string `xml:"value,attr"`
}

type schemaType struct {
	Name         string          `xml:"name,attr"`
	Sequence     []schemaElement `xml:"sequence>element"`
	Choice       []schemaElement `xml:"choice>element"`
	NestedChoice []schemaElement `xml:"sequence>choice>element"`
	MaxLength    schemaFacet     `xml:"restriction>maxLength"`
	Codes        []schemaFacet   `xml:"restriction>enumeration"`
}

func (s *schemaType) listChildren() []schemaElement {
	return slices.Concat(s.Sequence, s.Choice, s.NestedChoice)
}

func readSchema(t *testing.T, messageName string) map[string]*schemaType {
	data, err := os.ReadFile(schematest.GetSchemaPath(messageName))
	if err != nil {
		t.Skipf("the schema is absent: %v", err)
	}
	var schema struct {
		ComplexTypes []*schemaType `xml:"complexType"`
		SimpleTypes  []*schemaType `xml:"simpleType"`
	}
	require.NoError(t, xml.Unmarshal(data, &schema))
	types := make(map[string]*schemaType)
	for _, definition := range slices.Concat(schema.ComplexTypes, schema.SimpleTypes) {
		types[definition.Name] = definition
	}
	return types
}

// listUnclassified returns the path of each element below typeName that classified lacks, or would refuse as repeated.
func listUnclassified(types map[string]*schemaType, typeName string, classified *complexType, path string) (paths []string) {
	definition := types[typeName]
	if classified.isChoice && len(definition.Sequence) > 1 {
		paths = append(paths, path+" is no choice")
	}
	for _, child := range definition.listChildren() {
		probe := &element{name: child.Name}
		if len(types[child.Type].listChildren()) > 0 {
			probe.children = []*element{{}}
		}
		switch found := classified.findField(probe); {
		case found != nil && found.typeName == typeAny:
		case found == nil, (found.complexType != nil) != (probe.children != nil), found.maxCount == 1 && child.MaxOccurs != "" && child.MaxOccurs != "1",
			(found.typeName == typeAmount) != strings.HasSuffix(child.Type, "AndAmount"):
			paths = append(paths, path+"/"+child.Name)
		case found.complexType != nil:
			paths = append(paths, listUnclassified(types, child.Type, found.complexType, path+"/"+child.Name)...)
		}
	}
	return paths
}

func TestEveryElementOfEachSchemaIsClassified(t *testing.T) {
	types := readSchema(t, "pacs.008.001.09")
	if paths := listUnclassified(types, "GroupHeader93", complexTypes["RequestHeader"], ""); !slices.Contains(paths, "/SttlmInf") {
		t.Fatalf("the unclassified elements of another type are %v, expected /SttlmInf among them", paths)
	}
	for _, path := range require.Value(filepath.Glob(schematest.GetSchemaPath("*"))) {
		name := strings.TrimSuffix(filepath.Base(path), ".xsd")
		kind, version, _ := strings.Cut(name, ".001.")
		types, typeName, classifiedName := readSchema(t, name), "", ""
		if layout := layouts[Kind(kind)]; layout != nil && require.Value(strconv.Atoi(version)) >= layout.firstVersion {
			typeName, classifiedName = types["Document"].listChildren()[0].Type, layout.bodyType
		} else if strings.HasPrefix(name, "head.001.001.") {
			typeName, classifiedName = "BusinessApplicationHeaderV"+name[len(name)-2:], "AppHdr"
		} else {
			continue
		}
		t.Logf("checking %s", name)
		if paths := listUnclassified(types, typeName, complexTypes[classifiedName], ""); len(paths) > 0 {
			t.Errorf("%s has %d unclassified elements, such as %v", name, len(paths), paths[:min(len(paths), 10)])
		}
	}
}

// compareWithStatement checks that the fields of the 2019 release are exactly those of a statement's type.
func compareWithStatement(t *testing.T, types map[string]*schemaType, typeName string, copied *complexType) {
	definition := types[typeName]
	fields := slices.DeleteFunc(slices.Clone(copied.fields), func(child *field) bool { return child.isOtherRelease })
	if len(fields) != len(definition.listChildren()) || copied.isChoice != (len(definition.Sequence) == 0) {
		t.Fatalf("%s has the children %v, but the table has %d and isChoice %v", typeName, definition.listChildren(), len(fields), copied.isChoice)
	}
	for index, child := range definition.listChildren() {
		actual, childType, maxCount := fields[index], types[child.Type], parseMaxCount("")
		if child.MaxOccurs != "" {
			maxCount = parseMaxCount("*" + child.MaxOccurs)
		}
		facets := []string{childType.MaxLength.Value}
		for _, code := range childType.Codes {
			facets = append(facets, code.Value)
		}
		expectedType := strings.Trim(strings.Join(facets, "/"), "/")
		if actual.name != child.Name || actual.maxCount != maxCount || actual.isRequired != (child.MinOccurs != "0" && !copied.isChoice) ||
			expectedType != "" && actual.typeName != expectedType || actual.typeName == "text" {
			t.Errorf("%s has %+v of %q, but the table has %+v", typeName, child, expectedType, actual)
		}
		if actual.complexType != nil {
			compareWithStatement(t, types, child.Type, actual.complexType)
		}
	}
}

func TestCopiedTypesAreThoseOfTheStatement(t *testing.T) {
	types := readSchema(t, "camt.053.001.08")
	for typeName, copiedName := range map[string]string{
		"RemittanceInformation16": "Remittance", "RemittanceLocation7": "RemittanceLocation", "PartyIdentification135": "Party",
		"BranchAndFinancialInstitutionIdentification6": "Agent", "CashAccount38": "Account", "Purpose2Choice": "Code",
	} {
		compareWithStatement(t, types, typeName, complexTypes[copiedName])
	}
	if parseMaxCount("*unbounded") != math.MaxInt {
		t.Error("an unbounded element has a bound")
	}
}

// documentedTypes has, in the order of the manual, each type with an honored or a refused child.
var documentedTypes = [][2]string{
	{"AppHdr", "`AppHdr`"}, {"RelatedHeader", "`Rltd`"}, {"HeaderParty", "`Fr`, `To`"},
	{"CustomerTransfers", "pacs.008"}, {"InstitutionTransfers", "pacs.009"}, {"TransferHeader", "`GrpHdr` of pacs.008 and pacs.009"},
	{"CustomerTransfer", "`CdtTrfTxInf` of pacs.008"}, {"InstitutionTransfer", "`CdtTrfTxInf` of pacs.009"},
	{"Returns", "pacs.004"}, {"ReturnHeader", "`GrpHdr` of pacs.004"}, {"Return", "`TxInf` of pacs.004"}, {"ReturnChain", "`RtrChain`"},
	{"StatusRequests", "pacs.028"}, {"RequestHeader", "`GrpHdr` of pacs.028"}, {"StatusRequest", "`TxInf` of pacs.028"},
	{"StatusReports", "pacs.002"}, {"ReportHeader", "`GrpHdr` of pacs.002"}, {"GroupStatus", "`OrgnlGrpInfAndSts`"}, {"StatusReport", "`TxInfAndSts`"},
	{"Recalls", "camt.056"}, {"RecallList", "`Undrlyg`"}, {"Recall", "`TxInf` of camt.056"},
	{"RecallAnswers", "camt.029"}, {"CaseStatus", "`Sts`"}, {"RecallAnswerList", "`CxlDtls`"}, {"RecallAnswer", "`TxInfAndSts` of camt.029"},
	{"RecalledGroup", "The group in `Undrlyg` or `CxlDtls`"}, {"Assignment", "`Assgnmt`"}, {"CaseParty", "`Assgnr`, `Assgne`"}, {"Case", "A case"}, {"ControlData", "`CtrlData`"},
	{"OriginalGroup", "`OrgnlGrpInf`"}, {"OriginalTransaction", "`OrgnlTxRef`"}, {"PaymentID", "`PmtId`"}, {"Settlement", "`SttlmInf`"},
	{"TimeRequest", "`SttlmTmReq`"}, {"AdditionalTimes", "`AddtlDtTm`"}, {"Agent", "An agent"}, {"Institution", "`FinInstnId`"},
	{"Member", "`ClrSysMmbId`"}, {"ClearingSystem", "`ClrSysId`"}, {"OtherInstitution", "`Othr` of an agent"},
	{"Account", "An account"}, {"AccountID", "`Id` of an account"}, {"OtherAccount", "`Othr` of an account"},
}

// The manual says that every element outside its table is carried.
func TestManualHasTheClassOfEachElement(t *testing.T) {
	table := "| Parent | Honored | Refused |\n| --- | --- | --- |\n"
	undocumented := maps.Clone(complexTypes)
	for _, documented := range documentedTypes {
		names := make(map[class][]string)
		for _, child := range complexTypes[documented[0]].fields {
			names[child.class] = slices.Compact(append(names[child.class], child.name))
		}
		table += fmt.Sprintf("| %s | %s | %s |\n", documented[1], strings.Join(names[classHonored], " "), strings.Join(names[classRefused], " "))
		delete(undocumented, documented[0])
	}
	for name, definition := range undocumented {
		if slices.ContainsFunc(definition.fields, func(child *field) bool { return child.class != classCarried }) {
			t.Errorf("type %s has a child that is not carried, and is not in documentedTypes", name)
		}
	}
	if table = strings.ReplaceAll(strings.ReplaceAll(table, "|  |", "| |"), "|  |", "| |"); !strings.Contains(string(require.Value(os.ReadFile("../../../docs/iso20022.md"))), table) {
		t.Errorf("docs/iso20022.md lacks this table:\n%s", table)
	}
}
